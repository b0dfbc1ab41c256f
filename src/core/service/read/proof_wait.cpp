#include "core/service/read/proof_wait.h"

#include "core/base/deadline.h"
#include "core/service/read/entry_search.h"

namespace emberline {

namespace {
constexpr const char* waited_key = "proof/waited";
constexpr std::size_t held_commands_max = 32;  // an application needs only the last of each of its topics
}  // namespace

ProofWait::ProofWait(Host host, const Records& records) : host_(std::move(host)) {
    if (const auto record = records.find(waited_key); record != records.end()) {
        waited_for_ = BitReader{record->second}.number_up_to(log_index_max);
    }
}

LogIndex ProofWait::swapped_at() const {
    return host_.roster.history().holder(host_.config.id).since;
}

LogIndex ProofWait::last_command() const {
    LogIndex last = 0;
    for (const NameKey key :
         keys_of({.id = host_.config.id, .zones = host_.roster.zones_of(host_.config.id)})) {
        last = std::max(last, host_.log.last_named(key));
    }
    return last;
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
        BitWriter out;
        out.number(waited_for_.value());
        host_.writes.put(waited_key, std::move(out).take());  // this also wakes the readers
    }
}

bool ProofWait::holds_back(LogIndex index, service::Hold hold) const {
    if (hold == service::Hold::never || (hold == service::Hold::after_a_swap && !until_ && !must_begin())) {
        return false;
    }
    const auto awaits_too = [this](LogIndex next) {
        const std::optional<Entry> entry = host_.log.entry(next);
        return entry && host_.proofs.mac_of(*entry) == LateProofs::Mac::awaited;
    };
    EntrySearch later{{.unit = host_.config.id}, index + 1, end_of_log, held_commands_max};
    return later.advance(host_.log, host_.roster) == EntrySearch::Progress::finished &&
           later.found().size() < held_commands_max && std::ranges::all_of(later.found(), awaits_too);
}

std::optional<Entry> ProofWait::unproven_command() const {
    if (!waited_for_ || until_) {
        return std::nullopt;
    }
    const auto read = [this](LogIndex index) {
        return index >= host_.log.first_index() ? host_.log.entry(index) : std::nullopt;
    };
    std::optional<Entry> entry = read(last_command());
    if (entry && entry->repeat_of) {
        entry = read(*entry->repeat_of);
    }
    return entry && host_.proofs.mac_of(*entry) >= LateProofs::Mac::awaited ? entry : std::nullopt;
}

}  // namespace emberline
