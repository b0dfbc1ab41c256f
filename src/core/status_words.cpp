#include "core/status_words.h"

#include <fmt/core.h>

namespace emberline {

namespace {

// A gap younger than this is an ordinary repair.
constexpr std::chrono::seconds gap_pause_min{1};
// A thousand times a usual sync, and more than a busy memory card takes.
constexpr std::chrono::seconds write_time_max{10};

std::string describe_fork(const Fork& fork) {
    const std::string other = fork.neighbour == no_node
                                  ? "a neighbour's"
                                  : fmt::format("node {}'s", static_cast<unsigned>(fork.neighbour));
    return fmt::format(
        "This node's log and {} differ at or before entry {}, so it has halted. Compare the logs, then empty "
        "the data folders on the wrong side, or start a successor mesh.",
        other, fork.index);
}

std::string describe_disk(const DiskFault& fault) {
    return fmt::format(
        "The disk is failing ({}). This node forwards, but delivers and takes nothing until a "
        "write succeeds.",
        fault.cause);
}

PauseCause cause_of(Pause pause) {
    switch (pause) {
        case Pause::founding:
            return PauseCause::founding;
        case Pause::sources:
            return PauseCause::consoles;
        case Pause::voters:
            return PauseCause::voters;
        case Pause::changing_view:
            return PauseCause::view_change;
        default:
            return PauseCause::refilling;
    }
}

// Of several causes, the one to mend first.
std::optional<PauseReport> find_pause(Instant now, const NodeStatus& status, const LogState& log,
                                      const OrderStatus& order, const Troubles& troubles) {
    if (log.fork) {
        return {
            {PauseCause::halted, describe_fork(*log.fork), {}, now - troubles.halted_since.value_or(now)}};
    }
    if (troubles.disk) {
        return {{PauseCause::disk_failing, describe_disk(*troubles.disk), {}, now - troubles.disk->since}};
    }
    if (const Duration lasted = now - troubles.writing_since.value_or(now); lasted >= write_time_max) {
        return {{PauseCause::disk_failing, "The disk has not finished its last write.", {}, lasted}};
    }
    const Duration order_lasted = now - order.paused_since.value_or(now);
    if (status.transport.neighbours == 0 && status.cut_off && order.pause != Pause::founding) {
        return {{PauseCause::cut_off, "This node is cut off: it hears no other node.", order.waiting_for,
                 now - status.transport.last_heard.value_or(troubles.booted)}};
    }
    if (order.pause != Pause::none) {
        return {{cause_of(order.pause), describe_pause(order), order.waiting_for, order_lasted}};
    }
    if (const Duration lasted = now - troubles.gap_since.value_or(now); lasted >= gap_pause_min) {
        return {
            {PauseCause::refilling,
             fmt::format("This node is refilling its log from its neighbours: {} entries fetched, {} to go.",
                         status.entries_refilled, status.entries_missing),
             {},
             lasted}};
    }
    return std::nullopt;
}

std::vector<std::string> find_alarms(const NodeStatus& status, const Log& log, const OrderStatus& order,
                                     const Troubles& troubles) {
    std::vector<std::string> alarms;
    if (log.state().fork) {
        alarms.push_back(describe_fork(*log.state().fork));
    }
    if (troubles.disk) {
        alarms.push_back(describe_disk(*troubles.disk));
    }
    for (const Alarm alarm : order.alarms) {
        alarms.push_back(describe(alarm));
    }
    if (troubles.commands_lost) {
        alarms.emplace_back(
            "Records on this console's disk were damaged, so it may have forgotten commands "
            "that it had queued. Look for them in the log before sending them again.");
    }
    if (const std::uint64_t damaged = log.entry_store().entries_damaged(); damaged > 0) {
        alarms.push_back(
            fmt::format("The disk has lost {} of the log's entries since this node started. They "
                        "are refilled from its neighbours.",
                        damaged));
    }
    if (log.filler().has_rejected_copy()) {
        alarms.emplace_back(
            "The copy of the log on this disk does not match the mesh's. It was set aside, "
            "and the log is refilled from the neighbours.");
    }
    if (status.transport.frames_other_format > 0) {
        alarms.push_back(fmt::format("{} frames came from nodes that use another wire format.",
                                     status.transport.frames_other_format));
    }
    return alarms;
}

std::string summarise(const NodeStatus& status) {
    if (status.pause) {
        return fmt::format("Paused for {} s. {}",
                           std::chrono::floor<std::chrono::seconds>(status.pause->lasted).count(),
                           status.pause->reason);
    }
    return fmt::format("Delivering, at entry {}. {} of the {} voters may still be lost.", status.delivered,
                       std::max(status.voters_to_spare, 0), status.voters.size());
}

}  // namespace

NodeStatus describe_node(Instant now, NodeId self, const Log& log, const OrderStatus& order,
                         const TransportStatus& transport, const Troubles& troubles) {
    const bool is_whole_mesh = order.voters == std::vector{self};
    NodeStatus status{
        .first_index = log.first_index(),
        .delivered = log.delivered(),
        .view = order.view,
        .voter = order.voter,
        .source = order.admission == SourceState::admitted || order.admission == SourceState::signing_off,
        .halted = log.is_halted(),
        .transport = transport,
        .cut_off = order.cut_off || (transport.neighbours == 0 && !is_whole_mesh),
        .disk_failing = troubles.disk.has_value(),
        .voters = order.voters,
        .voters_missing = order.voters_lost,
        .voters_to_spare = order.voters_to_spare,
        .sources = order.sources,
        .tip = log.tip(),
        .entries_missing = log.state().gaps.entries(),
        .entries_refilled = log.filler().entries_refilled(),
    };
    status.pause = find_pause(now, status, log.state(), order, troubles);
    status.alarms = find_alarms(status, log, order, troubles);
    status.summary = summarise(status);
    return status;
}

}  // namespace emberline
