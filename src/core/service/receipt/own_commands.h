#pragma once

#include <map>

#include "core/service/command/judged_log.h"
#include "core/service/receipt/receipt_board.h"

namespace emberline {

inline constexpr const char* own_commands_key = "own-commands";

// What a unit knows of the commands to it, and its log does not show. Its application may not be running when
// the node learns these things, so they are saved.
class OwnCommands {
public:
    OwnCommands(const Records& records, WriteQueue& writes, Log& log);

    void on_delivered(Instant now, const Entry& entry);
    // A node that has just started may learn an entry's age only after it has come. It is asked until it
    // knows.
    void judge_arrivals(const std::function<std::optional<bool>(const Entry&, Instant came)>& was_in_time);
    // It counts once the log has skipped that entry.
    void hear_request(NodeId self, const ReceiptRequest& request);
    void on_log_changed();  // it also saves

    // It has an expiry, which had not surely passed when it was delivered here. The newest are kept.
    [[nodiscard]] bool came_in_time(LogIndex index) const;
    // It is older than all that are kept, and may have been among them.
    [[nodiscard]] bool may_be_forgotten(LogIndex index) const;
    // A console awaits its receipt, and this node has started after it. That is hearsay.
    [[nodiscard]] std::optional<LogIndex> newest_skipped(std::string_view topic = {}) const;  // or of any

private:
    using Marks = std::map<LogIndex, LogMark>;

    void note(Marks& marks, LogIndex index, LogMark mark);
    [[nodiscard]] LogMark mark_at(LogIndex index) const;

    WriteQueue& writes_;
    Log& log_;
    Marks timely_;   // in another history an index means another command
    Marks skipped_;  // each with its topic's code in place of a mark
    std::map<LogIndex, NameCode> asked_;
    std::map<LogIndex, Instant> unjudged_;
    bool is_saved_ = true;
};

}  // namespace emberline
