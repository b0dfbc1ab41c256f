#include "core/replica/view/records.h"

#include <fmt/format.h>

#include "core/base/require.h"
#include "core/disk/records.h"
#include "core/replica/view/codec.h"

namespace emberline::ordering {

static_assert(boots_kept <= consoles_max, "lists are read with that bound");

namespace {

constexpr std::string_view message_prefix = "order/parcel/";
constexpr const char* views_key = "order/views";
constexpr const char* commit_point_key = "order/frontier";
constexpr const char* proposal_key = "order/proposal";
constexpr const char* boots_key = "order/boots";
constexpr const char* vote_key = "order/vote";
constexpr const char* probation_key = "order/probation";
constexpr const char* strikes_key = "order/strikes";
constexpr const char* width_key = "order/width";

std::string message_key(const Message& message) {
    return fmt::format("{}{}/{}", message_prefix, message.source_index, message.stamp);
}

struct SavedCommitPoint {
    CommitPoint commit_point;
};

// A record of format 3 or earlier ends before the clocks.
void code(BitReader& in, SavedCommitPoint& saved) {
    ordering::code(in, saved.commit_point);
    if (in.bits_left() > 0 && in.flag()) {
        saved.commit_point.clocks.read(in);
    }
}

template <class T>
void load(const Records& records, const std::string& key, T& value) {
    if (const auto record = records.find(key); record != records.end()) {
        std::optional<T> decoded = decode<T>(record->second);
        if (!decoded) {
            refuse_record(key);
        }
        value = std::move(*decoded);
    }
}

}  // namespace

void refuse_record(const std::string& key) {
    throw InputError(fmt::format("the saved record {} is intact, but not in this program's format", key));
}

Saved read_records(const Records& records, const NodeConfig& config) {
    Checkpoint views{.committed_state = {.view = founding_view(config)}};
    load(records, views_key, views);
    Saved saved{.committed_state = std::move(views.committed_state), .decision = std::move(views.decision)};
    SavedCommitPoint frontier{saved.committed_state.commit_point};
    load(records, commit_point_key, frontier);
    saved.committed_state.commit_point = std::move(frontier.commit_point);
    if (!saved.committed_state.is_consistent()) {
        refuse_record(commit_point_key);
    }
    load(records, proposal_key, saved.proposal);
    load(records, boots_key, saved.boots);
    load(records, vote_key, saved.vote);
    if (saved.decision && !next_view(saved.committed_state.view, *saved.decision)) {
        saved.decision.reset();
    }
    if (saved.vote.accepted && saved.vote.accepted->decision.parent == 0) {
        saved.vote.accepted.reset();
    }
    load(records, strikes_key, saved.strikes);
    load(records, width_key, saved.width_steps);
    saved.width_steps /= 2;  // the lowest bit is unused
    saved.on_probation = records.contains(probation_key);
    for (const auto& [key, value] : records_under(records, message_prefix)) {
        load(records, key, saved.messages.emplace_back());
    }
    return saved;
}

Records boot_records(const std::vector<BootId>& boots) {
    return {{boots_key, encode(boots)}};
}

Records width_records(std::uint64_t steps) {
    return {{width_key, encode(2 * steps)}};
}

void RecordKeeper::save_views(const CommittedState& committed_state,
                              const std::optional<Decision>& decision) {
    writes_.put(views_key, encode(Checkpoint{.committed_state = committed_state, .decision = decision}));
    save_commit_point(committed_state.commit_point);
}

WriteId RecordKeeper::save_proposal(const Proposal& proposal) {
    return writes_.put(proposal_key, encode(std::optional{proposal}));
}

void RecordKeeper::save_commit_point(const CommitPoint& commit_point) {
    BitWriter out;
    code_all(out, commit_point, true);
    commit_point.clocks.write(out);
    writes_.put(commit_point_key, std::move(out).take());
}

WriteId RecordKeeper::save_message(const Message& message) {
    return writes_.put(message_key(message), encode(message));
}

void RecordKeeper::erase_message(const Message& message) {
    writes_.erase(message_key(message));
}

void RecordKeeper::save_boots(const std::vector<BootId>& boots) {
    writes_.put(boots_key, encode(boots));
}

WriteId RecordKeeper::save_vote(const Vote& vote) {
    return writes_.put(vote_key, encode(vote));
}

void RecordKeeper::erase_views() {
    for (const char* key :
         {views_key, commit_point_key, proposal_key, boots_key, vote_key, probation_key, strikes_key}) {
        writes_.erase(key);
    }
}

void RecordKeeper::save_probation(bool on_probation) {
    on_probation ? writes_.put(probation_key, encode(std::uint64_t{1})) : writes_.erase(probation_key);
}

void RecordKeeper::save_strikes(std::uint64_t strikes) {
    writes_.put(strikes_key, encode(strikes));
}

void RecordKeeper::save_width(std::uint64_t steps) {
    writes_.put(width_key, width_records(steps).at(width_key));
}

}  // namespace emberline::ordering
