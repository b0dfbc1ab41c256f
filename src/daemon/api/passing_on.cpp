#include "daemon/api/passing_on.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "bundle/secrets.h"
#include "core/port/directory.h"
#include "core/service/console/command_record.h"
#include "core/service/console/precedence.h"
#include "core/service/console/tagging.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

// The targets of the urgent commands that came after some command.
struct Claims {
    std::set<NodeId> possible;
    std::set<NodeId> sure;
    std::vector<const Submission*> retriable;  // a client may have put these into the log from elsewhere

    // The heir would send it after such a one. What may be a "close" must go all the same.
    [[nodiscard]] bool hold_back(const Submission& urgent) const {
        return urgent.ends_protection && std::ranges::any_of(retriable, [&](const Submission* later) {
                   return takes_a_target(*later, urgent) && !leaves_an_addressee(*later, urgent);
               });
    }

    void add(const Submission& urgent) {
        if (is_uuid(urgent.retry_key)) {
            retriable.push_back(&urgent);
        }
        possible.insert(urgent.targets.begin(), urgent.targets.end());
        if ((urgent.first_try || urgent.retry_key.empty()) && !urgent.if_quiet_since &&
            urgent.waited == Duration{}) {
            sure.insert(urgent.targets.begin(), urgent.targets.end());
        }
    }
};

struct Candidate {
    Passage passage;
    std::vector<NodeId> targets;  // no_node stands for all
    std::vector<NodeId> reach;    // those to which this console could still send it, after another's command
};

bool is_handoff(const Submission& submission) {
    const std::string text{submission.payload.begin(), submission.payload.end()};
    return !submission.subject.empty() && (text == "take" || text == "release");
}

Candidate weigh(const CommandReport& report, const Claims& claims, const PassingContext& context) {
    const Submission& submission = report.submission;
    const Duration waited =
        submission.waited + context.pace.real(context.now - report.submitted.value_or(context.now));
    const bool is_expired = submission.expiry && waited >= *submission.expiry;
    const bool is_claimed = submission.urgent ? claims.hold_back(submission)
                                              : std::ranges::any_of(submission.targets, [&](NodeId unit) {
                                                    return claims.possible.contains(unit);
                                                });
    const std::array<std::pair<bool, const char*>, 5> obstacles{{
        {!report.submitted || submission.has_unknown_wait || submission.doubtful_wait > Duration{},
         "its age is unknown, as after a restart"},
        {is_expired, "its expiry has passed"},
        {is_claimed || report.held || report.progress.cancelled_by, "an urgent command came after it"},
        {!is_uuid(submission.retry_key), "its retry key is no UUID, so it could count twice"},
        {is_handoff(submission), "a hand-off speaks for the console that sends it"},
    }};
    const auto* const obstacle = std::ranges::find_if(obstacles, [](const auto& each) { return each.first; });
    Candidate candidate{{report.progress.ticket, obstacle == obstacles.end() ? "" : obstacle->second, waited},
                        submission.targets.empty() ? std::vector{no_node} : submission.targets};

    const bool needs_new_stamp = context.is_dropped || report.progress.state != CommandState::pending;
    std::ranges::copy_if(candidate.targets, std::back_inserter(candidate.reach), [&](NodeId unit) {
        const bool is_taken = is_claimed && claims.sure.contains(unit);
        return !needs_new_stamp || (!is_expired && !is_taken);
    });
    return candidate;
}

std::string targets_of(const Submission& submission) {
    if (!submission.zone.empty()) {
        return fmt::format("{}{}", zone_prefix, submission.zone);
    }
    std::vector<unsigned> ids;
    std::ranges::transform(submission.targets, std::back_inserter(ids), fmt::underlying<NodeId>);
    return fmt::to_string(fmt::join(ids, ","));
}

}  // namespace

std::vector<Passage> plan_passing(const std::vector<CommandReport>& newest_first,
                                  const PassingContext& context) {
    std::vector<Candidate> candidates;
    Claims claims;
    for (const CommandReport& report : newest_first) {
        if (!is_settled(report.progress.state)) {
            candidates.push_back(weigh(report, claims, context));
        }
        if (report.submission.urgent) {
            claims.add(report.submission);
        }
    }
    std::vector<Passage> passages;
    std::set<NodeId> awaited;  // an older command may yet come to these from this console
    for (Candidate& candidate : candidates | std::views::reverse) {
        const bool would_pass = std::ranges::any_of(candidate.targets, [&](NodeId unit) {
            return unit == no_node ? !awaited.empty() : awaited.contains(unit) || awaited.contains(no_node);
        });
        if (would_pass && candidate.passage.stays_because.empty()) {
            candidate.passage.stays_because = "it would pass an older command that stays";
        }
        if (candidate.passage.stays_because.empty()) {
            candidate.passage.marks = context.offer(candidate.passage.ticket);
        }
        if (candidate.passage.marks.size() > passed_marks_max) {
            candidate.passage.stays_because = "it has overtaken more commands than another console can name";
        }
        if (!candidate.passage.stays_because.empty()) {
            awaited.insert(candidate.reach.begin(), candidate.reach.end());
        }
        passages.push_back(std::move(candidate.passage));
    }
    return passages;
}

std::string retry_query(Submission submission, std::vector<RetryTag> marks, const std::string& condition) {
    std::string query =
        fmt::format("retry_key={}&urgent={}&require_proof={}&handoff=false",
                    url_encoded(submission.retry_key), submission.urgent, submission.demands_proof);
    const auto add = [&](bool is_wanted, std::string_view name, const std::string& value) {
        query += is_wanted ? fmt::format("&{}={}", name, url_encoded(value)) : "";
    };
    add(!submission.targets.empty(), "targets", targets_of(submission));
    submission.passed_marks = std::move(marks);
    query += "&passed=" + key_to_hex(encode_extras(submission));
    add(!submission.subject.empty(), "subject", submission.subject);
    add(submission.if_quiet_since.has_value(), "if_quiet_since", condition);
    add(submission.expiry_travels, "expiry_s",
        submission.expiry ? fmt::format("{:f}", std::chrono::duration<double>{*submission.expiry}.count())
                          : "never");
    return query;
}

}  // namespace emberline
