#include "daemon/host/own_line.h"

#include <nlohmann/json.hpp>

#include "core/service/command/standing.h"
#include "core/service/command/topics.h"
#include "core/service/receipt/own_commands.h"

namespace emberline {

bool is_superseded_safe(const Entry& entry, NodeId unit) {
    return is_superseded_at(entry, unit) && entry.verdict != Verdict::forged &&
           may_be_safe(entry.topic, entry.payload);
}

bool may_outlast_its_rivals(const Node& node, const ReadEntry& read, const Entry& entry) {
    const LogIndex first = node.first_index();
    const LogIndex since = std::max(node.incident_began_at(), first > 1 ? first : 0);
    if (since == 0) {
        return true;
    }
    const std::optional<Entry> opening =
        service::unchecked_entry(read(since, {.proves_all = false, .may_wait = false}));
    // Stamps go back only where a mesh has inherited another's log.
    return opening && (opening->stamp > entry.stamp || is_given_after(entry, opening->stamp)) &&
           entry.if_quiet_since.value_or(first) + 1 >= first;
}

void add_own_fields(Document& line, const Node& node, const ReadEntry& read, const NodeConfig& config,
                    const Entry& entry) {
    const NodeId self = config.id;
    if (std::ranges::count(entry.targets, self) > 0) {
        const RosterLog& roster = node.roster();
        line["before_enrolment"] =
            may_follow_another(config) && roster.standing_of(config, entry.index) == Standing::awaited;
        line["revoked_since"] =
            roster.holder(entry.console).own_since > roster.holder(entry.console, entry.index).own_since;
        line["own_name"] = text_or_null(node.roster().name_at(self, entry.index));
        const OwnCommands& own = node.own_commands();
        line["came_in_time"] = entry.expires_after_s && own.may_be_forgotten(entry.index)
                                   ? Document{}
                                   : Document(own.came_in_time(entry.index));
    }
    if (is_superseded_safe(entry, self)) {
        line["counts_if_safe"] = entry.authenticated && may_outlast_its_rivals(node, read, entry);
    }
    if (const std::optional<Outcome> outcome = node.reported_outcome(entry.index)) {
        line["reported"] = *outcome == Outcome::done ? "done" : "failed";
    }
}

}  // namespace emberline
