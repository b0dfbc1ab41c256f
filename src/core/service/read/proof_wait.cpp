#include "core/service/read/proof_wait.h"

#include <set>

#include "core/base/deadline.h"
#include "core/disk/records.h"
#include "core/service/read/entry_search.h"

namespace emberline {

namespace {
constexpr const char* waited_key = "proof/waited";
constexpr std::size_t held_commands_max = 32;  // an application needs only the last of each of its topics
}  // namespace

ProofWait::ProofWait(Host host, const Records& records)
    : host_(std::move(host)), waited_for_(number_at(records, waited_key, log_index_max)) {}

LogIndex ProofWait::swapped_at() const {
    return host_.roster.history().holder(host_.config.id).since;
}

std::vector<Entry> ProofWait::standing_among(std::span<const LogIndex> indexes) const {
    std::vector<Entry> commands;
    for (const LogIndex index : indexes) {
        Entry entry = past_.read(index).value_or(Entry{});
        host_.judge_standing(entry);
        if (entry.verdict != Verdict::overridden && !is_superseded_at(entry, host_.config.id)) {
            commands.push_back(std::move(entry));
        }
    }
    return commands;
}

// It waits once for its enrolment, and once more from then.
bool ProofWait::must_begin() const {
    return may_follow_another(host_.config) && waited_for_ != swapped_at() && host_.is_caught_up();
}

void ProofWait::look(Instant now) {
    if (must_begin()) {
        waited_for_ = swapped_at();
        until_ = now + late_signature_patience;
    } else if (is_due(now, until_)) {
        until_.reset();
        host_.writes.put(waited_key, number_record(waited_for_.value()));  // this also wakes the readers
    }
}

bool ProofWait::holds_back(const Entry& entry) const {
    if (!until_ && !must_begin()) {
        return false;
    }
    const auto can_wait = [&](const Entry& next) {
        return host_.proofs.mac_of(next) == LateProofs::Mac::awaited;
    };
    EntrySearch later{{.unit = host_.config.id}, entry.index + 1, end_of_log, held_commands_max};
    return later.advance(host_.log, host_.roster) == EntrySearch::Progress::finished &&
           later.found().size() < held_commands_max &&
           std::ranges::all_of(standing_among(later.found()), can_wait);
}

std::optional<Entry> ProofWait::unproven_command() const {
    if (!waited_for_ || until_) {
        return std::nullopt;
    }
    EntrySearch last{{.unit = host_.config.id}, 1, end_of_log, held_commands_max};
    std::ignore = last.advance(host_.log, host_.roster);
    std::set<std::string> topics;
    for (Entry& entry : standing_among(last.found())) {
        if (topics.insert(entry.topic).second && host_.proofs.mac_of(entry) >= LateProofs::Mac::awaited) {
            return std::move(entry);
        }
    }
    return std::nullopt;
}

}  // namespace emberline
