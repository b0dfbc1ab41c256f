#include "daemon/api/metrics.h"

#include <fmt/format.h>

namespace emberline {
namespace {

std::string histogram_text(std::string_view name, const LatencyHistogram& histogram, std::string_view help) {
    std::string text = fmt::format("# HELP emberline_{0} {1}\n# TYPE emberline_{0} histogram\n", name, help);
    for (std::size_t bound = 0; bound < histogram.within.size(); ++bound) {
        text += fmt::format("emberline_{}_bucket{{le=\"{}\"}} {}\n", name, histogram.bound_s(bound),
                            histogram.within.at(bound));
    }
    return text +
           fmt::format(
               "emberline_{0}_bucket{{le=\"+Inf\"}} {1}\nemberline_{0}_sum {2}\nemberline_{0}_count {1}\n",
               name, histogram.count, histogram.sum_s);
}

void add_links(const std::vector<ip::LinkStatus>& links, const LinkCounters& counters, const auto& add) {
    const auto links_up =
        std::ranges::count(links, true, [](const ip::LinkStatus& link) { return link.fault.empty(); });
    add("links_up", links_up, "IP links that are open.");
    add("links_down", std::ssize(links) - links_up, "Peers that this node dials in vain.");
    add("links_opened_total", counters.opened, "IP links opened; it grows while one flaps.");
    add("links_refused_total", counters.refused, "Callers that never proved that they have the mesh's key.");
    add("link_packets_malformed_total", counters.malformed, "Packets that ended their IP link.");
    add("link_bytes_sent_total", counters.bytes_sent, "Bytes of packets sent over IP links.");
    add("link_bytes_received_total", counters.bytes_received, "Bytes of packets received over IP links.");
}

}  // namespace

std::string metrics_text(const NodeStatus& status, const HostCounters& counters,
                         const CommandTotals& commands, std::chrono::duration<double> uptime) {
    std::string text;
    const auto declare = [&](std::string_view name, std::string_view help) {
        text += fmt::format("# HELP emberline_{0} {1}\n# TYPE emberline_{0} {2}\n", name, help,
                            name.ends_with("_total") ? "counter" : "gauge");
    };
    const auto add = [&](std::string_view name, auto value, std::string_view help) {
        declare(name, help);
        text += fmt::format("emberline_{} {}\n", name, +value);  // the plus makes a number of a bool
    };
    const std::chrono::duration<double> paused_for = status.pause ? status.pause->lasted : Duration{};

    add("uptime_seconds", uptime.count(), "How long ago the counters started from 0.");
    add("slowdown", commands.to_accept.slowdown, "How many times slower than full speed the mesh runs.");
    add("delivered_index", status.delivered, "The last index that applications can read.");
    add("first_index", status.first_index, "The first index in this node's log.");
    add("entries_missing", status.entries_missing, "Entries still to refill.");
    add("entries_refilled_total", status.entries_refilled, "Entries refilled from neighbours.");
    add("backlog_commands", status.backlog, "Commands known to be on their way.");
    add("queued_commands", status.queued, "This console's commands that are not yet stamped.");
    add("pending_commands", status.pending, "This console's commands that are stamped and not yet accepted.");
    add("paused_seconds", paused_for.count(), "How long delivery has been paused.");
    add("evidence_age_seconds",
        status.evidence_age ? std::chrono::duration<double>{*status.evidence_age}.count()
                            : std::numeric_limits<double>::infinity(),
        "How long ago the order was last seen working; inf if not since this node started.");
    add("caught_up", status.caught_up, "1 once this node has caught up since it started.");
    add("cut_off", status.cut_off, "1 if this node does not hear the mesh.");
    add("alarms", status.alarms.size(), "Things that a technician should look at.");
    add("newest_forged_index", status.newest_forged.value_or(0), "The newest forged entry seen; 0 if none.");
    add("view", status.view, "The number of the newest view.");
    add("voter", status.voter, "1 if this node votes.");
    add("voters", status.voters.size(), "Voters in the newest view.");
    add("voters_to_spare", status.voters_to_spare, "How many more voters may be lost.");
    add("sources", status.sources.size(), "Consoles that may stamp.");
    add("neighbours", status.transport.neighbours, "Nodes heard lately.");
    add("forwarder", status.transport.forwarder, "1 if this node forwards live traffic.");
    add("frames_received_total", status.transport.frames_received, "Good frames received.");
    add("frames_rejected_total", status.transport.frames_rejected,
        "Frames malformed, replayed or under another key.");
    add("frames_other_format_total", status.transport.frames_other_format, "Frames of another wire format.");
    add("frames_dropped_total", counters.frames_dropped,
        "Frames too late for the modem, or not taken by it.");
    add_links(status.links, counters.links, add);
    add("disk_writes_total", counters.writes, "Synced writes.");
    add("disk_writes_failed_total", counters.writes_failed, "Writes that failed.");
    add("disk_write_seconds_total", counters.write_time.count(), "Time spent writing and syncing.");

    add("commands_submitted_total", commands.submitted, "Commands that this console has saved.");
    add("commands_confirmed_total", commands.confirmed, "Commands that every target reported done.");
    add("commands_failed_total", commands.failed, "Commands with a failed or disputed receipt.");
    add("commands_overridden_total", commands.overridden,
        "Commands that were overridden, or superseded at a target.");
    add("commands_unconfirmed_total", commands.unconfirmed,
        "Commands that a target was slow to report on, or never did.");
    add("awaiting_commands", commands.awaiting, "Accepted commands that lack a target's report.");
    text += histogram_text("command_accept_seconds", commands.to_accept, "From queued to accepted.");
    text += histogram_text("command_confirm_seconds", commands.to_confirm, "From queued to confirmed.");
    declare("commands_settled_total", "Commands that have reached this state.");
    for (std::size_t state = 0; state < command_state_names.size(); ++state) {
        if (is_settled(static_cast<CommandState>(state))) {
            text += fmt::format("emberline_commands_settled_total{{state=\"{}\"}} {}\n",
                                command_state_names.at(state), commands.reached.at(state));
        }
    }

    declare("paused", "1 for the reason that delivery is paused.");
    for (std::size_t cause = 0; cause < pause_cause_names.size(); ++cause) {
        const bool holds = status.pause && status.pause->cause == static_cast<PauseCause>(cause);
        text +=
            fmt::format("emberline_paused{{cause=\"{}\"}} {}\n", pause_cause_names.at(cause), holds ? 1 : 0);
    }
    declare("frames_sent_total", "Frames handed to the radio.");
    for (std::size_t purpose = 0; purpose < purpose_names.size(); ++purpose) {
        text += fmt::format("emberline_frames_sent_total{{purpose=\"{}\"}} {}\n", purpose_names.at(purpose),
                            counters.frames_sent.at(purpose));
    }
    return text;
}

std::string unit_metrics_text(const OwnTopics& own, const std::map<Condition, std::size_t>& units) {
    const auto gauge = [](std::string_view name, std::string_view help) {
        return fmt::format("# HELP emberline_{0} {1}\n# TYPE emberline_{0} gauge\n", name, help);
    };
    std::string text = gauge("topics_not_ready", "This unit's topics that no program serves.");
    text += fmt::format("emberline_topics_not_ready {}\n",
                        std::ranges::count(own.reports(), false, &TopicReport::is_ready));
    text += gauge("topics_astray", "This unit's topics whose position is not the wanted one.");
    text += fmt::format("emberline_topics_astray {}\n", own.astray());
    text += gauge("units", "Units in this condition, while somebody reads this console's table of units.");
    for (std::size_t place = 0; place < condition_names.size(); ++place) {
        const auto count = units.find(static_cast<Condition>(place));
        text += fmt::format("emberline_units{{condition=\"{}\"}} {}\n", condition_names.at(place),
                            count == units.end() ? 0 : count->second);
    }
    return text;
}

}  // namespace emberline
