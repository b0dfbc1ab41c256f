// Each step of a run at each unit. The CLI, the page and the Python client show this, and judge nothing.
#pragma once

#include "daemon/api/documents.h"
#include "daemon/crew/runs.h"
#include "daemon/host/node_host.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

class RunTable {
public:
    RunTable(NodeHost& host, const Logbook& logbook) : host_(host), logbook_(logbook) {}

    // Of a command of this console's about a run. Only these tell when a report came.
    void note(const CommandUpdate& update);
    [[nodiscard]] Document document(const Run& run, Instant now);
    // Learns what the node has heard. The others go by that.
    void refresh(const Run& run);
    // Has the node ask for those that it lacks. Receipts go only to a command's sender, and a census tells
    // only of each unit's last commands.
    void want_outcomes(const Run& run, Node& node, Instant now);
    // Whether a unit may yet report on it.
    [[nodiscard]] bool is_open(const Entry& entry);
    // Of the time since its stamp. An unknown part counts for nothing, so no start is taken for past too
    // soon.
    [[nodiscard]] Duration surely_passed(const Entry& entry, Instant now) const;
    [[nodiscard]] bool may_be_early(const Entry& entry, Instant now) const;
    // The units that may yet carry the step out, or still sound, and have not confirmed a call-off.
    [[nodiscard]] std::vector<NodeId> to_call_off(const Run& run, std::size_t place);
    // Those at which no try of the step stands.
    [[nodiscard]] std::vector<NodeId> overtaken_at(const Run& run, std::size_t place);

private:
    struct Cell {
        ReceiptState receipt = ReceiptState::unknown;
        std::string reason;
        std::optional<DayTime> heard;  // of its outcome
        bool was_open = false;  // in this boot. An outcome that was there at the first look has no time

        void learn(ReceiptState news, const std::string& its_reason);
    };
    using Cells = std::map<NodeId, Cell>;

    [[nodiscard]] static bool has_open(const Cells& cells);
    // A unit tells a census only its last outcomes, so the earlier ones are kept here.
    [[nodiscard]] Cells& cells_of(const Entry& entry);
    [[nodiscard]] Cells cells_of(const Run& run, std::size_t place);
    // As to_call_off(), with the retired that have not reported, which no command reaches.
    [[nodiscard]] std::vector<NodeId> may_act(const Run& run, std::size_t place);
    [[nodiscard]] bool is_retired(NodeId unit) const { return host_.node().roster().holder(unit).is_retired; }
    [[nodiscard]] Document row(const Step& step, const Entry* entry, const Cells& cells, bool is_called_off,
                               Instant now) const;

    NodeHost& host_;
    const Logbook& logbook_;
    LogIndex logged_before_ = host_.delivered();  // this boot
    std::map<LogHash, Cells> known_;
    std::deque<LogHash> oldest_first_;
};

}  // namespace emberline
