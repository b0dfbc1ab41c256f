#include "core/console/addressing.h"

#include <set>

#include "core/base/short_text.h"
#include "core/log/address.h"

namespace emberline {

std::optional<std::string> complete_address(Submission& submission, const Directory& directory,
                                            bool is_outdated) {
    if (!submission.subject.empty() && plain_name(submission.subject).empty()) {
        return "the subject has no letter or digit";
    }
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
            std::ranges::transform(directory.label_of(target).zones, std::inserter(zones, zones.end()),
                                   code_of);
        }
        submission.quiet_zones.assign(zones.begin(), zones.end());
    }
    return std::nullopt;
}

}  // namespace emberline
