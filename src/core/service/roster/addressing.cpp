#include "core/service/roster/addressing.h"

#include <set>

#include "core/base/short_text.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/address.h"

namespace emberline {

namespace {

// Empty if it is spelled the same today, or could never have been sent.
std::string other_spelling(std::string_view typed) {
    std::string former = former_name(typed);
    return former == plain_name(typed) || short_text_fault(former) ? "" : former;
}

}  // namespace

std::optional<std::string> complete_address(Submission& submission, const Directory& directory,
                                            bool is_outdated) {
    if (has_admin_mark(submission.payload)) {
        return "a command must not begin with the eight bytes that mark the authority's orders";
    }
    if (!submission.subject.empty() && plain_name(submission.subject).empty()) {
        return "the subject has no letter or digit";
    }
    submission.former_zone = other_spelling(submission.zone);
    submission.former_subject = other_spelling(submission.subject);
    submission.subject = plain_name(submission.subject);
    submission.quiet_zones.clear();
    if (!submission.zone.empty()) {
        if (!submission.targets.empty()) {
            return "a command goes to units or to one zone, and not to both";
        }
        submission.zone = plain_name(submission.zone);
        submission.targets = directory.members_of(submission.zone);
        if (submission.targets.empty()) {
            return "this console's roster has no such zone";
        }
        if (is_outdated) {
            submission.targets.push_back(no_node);
        }
    } else if (submission.if_quiet_since && submission.subject.empty()) {
        std::set<NameCode> zones;
        for (const NodeId target : submission.targets) {
            std::ranges::transform(zone_spellings(directory.label_of(target)),
                                   std::inserter(zones, zones.end()), code_of);
        }
        submission.quiet_zones.assign(zones.begin(), zones.end());
    }
    return std::nullopt;
}

void cover_former_names(Submission& submission, std::string_view typed, const Log& log,
                        const ZoneHistory& zones) {
    if (!submission.if_quiet_since) {
        return;
    }
    const LogIndex since = *submission.if_quiet_since;
    if (!submission.subject.empty()) {
        // A condition watches one code. Under this one it is broken already, and every node will say so.
        if (std::string former = former_name(typed); log.last_named(subject_key(code_of(former))) > since) {
            submission.subject = std::move(former);
        }
    } else if (submission.zone.empty()) {
        std::set<NameCode> codes{submission.quiet_zones.begin(), submission.quiet_zones.end()};
        for (const NodeId target : submission.targets) {
            std::ranges::transform(zones.zones_of(target, since), std::inserter(codes, codes.end()), code_of);
        }
        submission.quiet_zones.assign(codes.begin(), codes.end());
    }
}

std::optional<std::string> roster_fault(const Submission& submission, const RosterRevision& roster) {
    if (submission.by_name && roster.has_outdated_names()) {
        return "this console's roster is outdated, and a name may now mean another unit; give the unit's id, "
               "or "
               "install the console's new bundle";
    }
    if (submission.if_quiet_since && submission.subject.empty() && roster.is_outdated()) {
        return "this console's roster is outdated, so a condition could miss a command to a target's zone; "
               "put "
               "it on a subject, or install the console's new bundle";
    }
    return std::nullopt;
}

}  // namespace emberline
