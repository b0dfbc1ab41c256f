#include "core/service/console/addressing.h"

#include <fmt/core.h>

#include <set>

#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/entry/admin_record.h"
#include "core/entry/quiet_zones.h"

namespace emberline {

namespace {

// Empty if it is spelled the same today, or could never have been sent.
std::string other_spelling(std::string_view typed, std::string_view today) {
    std::string former = former_name(typed);
    return former == today || short_text_fault(former) ? "" : former;
}

// The last entry that may have reached the unit through a zone that a condition would miss. While the log has
// no record of its zones, the unit heeds those that it was in by itself.
LogIndex last_of_unknown_zones(const RosterLog& roster, NodeId unit) {
    const LogIndex known = roster.zones_known_after(unit);
    return known == end_of_log ? 0 : std::min(known, roster.zones_recorded_after(unit) - 1);
}

bool needs_roster(const Submission& submission) {
    return submission.by_name || !submission.zone.empty() ||
           (submission.if_quiet_since && submission.subject.empty());
}

}  // namespace

std::optional<std::string> complete_address(Submission& submission, const RosterLog& roster) {
    if (has_admin_mark(submission.payload)) {
        return "a command must not begin with the eight bytes that mark the authority's orders";
    }
    if (!submission.subject.empty() && plain_name(submission.subject).empty()) {
        return "the subject has no letter or digit";
    }
    submission.former_subject = other_spelling(submission.subject, subject_name(submission.subject));
    submission.subject = subject_name(submission.subject);
    submission.quiet_zones.clear();
    if (!submission.is_passed && !submission.keeps_roster_number) {
        submission.roster_number = roster.number();
    }
    if (!submission.zone.empty()) {
        if (!submission.targets.empty()) {
            return "a command goes to units or to one zone, and not to both";
        }
        submission.zone = plain_name(submission.zone);
        submission.targets = roster.members(submission.zone);
        if (submission.targets.empty()) {
            return "this console's roster has no such zone";
        }
    } else if (submission.if_quiet_since && submission.subject.empty()) {
        std::set<std::string> zones;
        const auto add_zones = [&](NodeId unit, std::set<std::string>& to) {
            std::ranges::move(roster.zones(unit, *submission.if_quiet_since + 1, end_of_log),
                              std::inserter(to, to.end()));
        };
        for (const NodeId target : submission.targets) {
            if (const LogIndex known = last_of_unknown_zones(roster, target);
                *submission.if_quiet_since < known) {
                return fmt::format(
                    "the zones of {} are not known before index {}, so a condition must start there or later",
                    roster.directory().name_of(target), known);
            }
            add_zones(target, zones);
        }
        std::set<std::string> all;
        for (const NodeId unit : zones.empty() ? std::vector<NodeId>{} : roster.units()) {
            add_zones(unit, all);
        }
        submission.quiet_zones = quiet_zones_for(zones, all);
    }
    return std::nullopt;
}

std::optional<std::string> address_command(Submission& submission, const NodeRoster& roster, const Log& log) {
    std::string former = former_name(submission.subject);
    if (std::optional<std::string> fault = complete_address(submission, roster.history())) {
        return fault;
    }
    // A condition watches one code. Under this one it is broken already, and every node will say so.
    if (submission.if_quiet_since && !former.empty() &&
        log.last_named(subject_key(code_of(former))) > *submission.if_quiet_since) {
        submission.subject = std::move(former);
    }
    if (roster.has_stale_bundle() && needs_roster(submission)) {
        return "this console's bundle has an outdated roster, and the log has none yet; give the unit's id "
               "and no condition, or run `emberline provision --rename` against a running console";
    }
    return std::nullopt;
}

}  // namespace emberline
