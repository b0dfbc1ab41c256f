#pragma once

#include <map>

#include "core/service/command/judged_log.h"
#include "core/service/receipt/receipt_board.h"

namespace emberline {

inline constexpr const char* own_commands_key = "own-commands";

// What a unit knows of the commands to it, and its log does not show. Its application may not be running when
// the node learns these things, so they are saved. All but the first are hearsay.
class OwnCommands {
public:
    enum class Fact : std::uint8_t {
        came_in_time,   // it has an expiry, which had not surely passed when it was delivered here
        failed_before,  // by the report of an earlier unit or data folder with this id
        skipped,        // a console awaits its receipt, and this node has started after it
    };

    OwnCommands(const Records& records, WriteQueue& writes, Log& log);

    void on_delivered(Instant now, const Entry& entry);
    // A node that has just started may learn an entry's age only after it has come. It is asked until it
    // knows.
    void judge_arrivals(const std::function<std::optional<bool>(const Entry&, Instant came)>& was_in_time);
    // These count once the log bears them out.
    void hear_sheet(ReceiptSheet of_own_id);
    void hear_request(NodeId self, const ReceiptRequest& request);
    void on_log_changed();  // it also saves

    // It keeps the newest of each kind.
    [[nodiscard]] bool knows(Fact fact, LogIndex index) const;
    [[nodiscard]] std::optional<LogIndex> newest_skipped() const;

private:
    void note(Fact fact, LogIndex index);
    [[nodiscard]] LogMark mark_for(Fact fact, LogIndex index) const;
    void save();

    WriteQueue& writes_;
    Log& log_;
    std::map<Fact, std::map<LogIndex, LogMark>> facts_;  // in another history an index means another command
    std::optional<ReceiptSheet> heard_;
    std::map<LogIndex, bool> asked_;  // and whether it has failed
    std::map<LogIndex, Instant> unjudged_;
    bool is_saved_ = true;
};

}  // namespace emberline
