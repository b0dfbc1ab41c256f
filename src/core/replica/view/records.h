// What ordering keeps on disk. One write batch is atomic, so these always agree with one another and
// with the log.
#pragma once

#include "core/disk/write_queue.h"
#include "core/replica/view/ballot.h"
#include "core/replica/view/committed_state.h"

namespace emberline::ordering {

// Enough to remember the named boot of a voter that restarts again and again with no quorum in reach.
inline constexpr std::size_t boots_kept = 32;

struct Saved {
    CommittedState committed_state;
    std::optional<Decision> decision;  // it ended the committed state's view, at a cut not yet reached
    std::optional<Proposal> proposal;  // the last that this console heard
    std::vector<Message> messages;
    std::vector<BootId> boots;  // that used this disk, oldest first
    Vote vote;
    std::uint64_t strikes = 0;
    bool on_probation = false;
    std::uint64_t width_steps = 0;  // each makes the field a tenth wider than usual
};

[[noreturn]] void refuse_record(const std::string& key);
[[nodiscard]] Saved read_records(const Records& records, const NodeConfig& config);
[[nodiscard]] Records boot_records(const std::vector<BootId>& boots);
[[nodiscard]] Records width_records(std::uint64_t steps);

class RecordKeeper {
public:
    explicit RecordKeeper(WriteQueue& writes) : writes_(writes) {}

    void save_views(const CommittedState& committed_state, const std::optional<Decision>& decision);
    WriteId save_proposal(const Proposal& proposal);
    void save_commit_point(const CommitPoint& commit_point);
    WriteId save_message(const Message& message);
    void erase_message(const Message& message);
    void save_boots(const std::vector<BootId>& boots);
    WriteId save_vote(const Vote& vote);
    // All that it has said and saved in views, but for messages.
    void erase_views();
    void save_probation(bool on_probation);
    void save_strikes(std::uint64_t strikes);
    void save_width(std::uint64_t steps);

    [[nodiscard]] bool is_durable(WriteId write) const { return writes_.is_durable(write); }
    [[nodiscard]] std::optional<WriteId> under_way() const { return writes_.under_way(); }
    [[nodiscard]] bool is_hurried() const { return writes_.is_hurried(); }
    void hurry_next_write() { writes_.hurry_next(); }
    [[nodiscard]] bool is_failing() const { return writes_.is_failing(); }

private:
    WriteQueue& writes_;
};

}  // namespace emberline::ordering
