#include "daemon/api/passing_on.h"

#include <fmt/format.h>

#include <functional>
#include <map>
#include <ranges>

#include "bundle/secrets.h"
#include "core/port/directory.h"
#include "core/service/console/command_record.h"
#include "core/service/console/precedence.h"
#include "core/service/console/tagging.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

bool contests(const Submission& urgent, const Submission& older) {
    return urgent.urgent && takes_a_target(urgent, older) && !are_for_other_kinds(urgent, older);
}

// From a routine command it has taken the unit already, and from an urgent one it does once it is logged.
bool surely_takes(const Submission& urgent, const Submission& older, NodeId unit) {
    return (urgent.first_try || urgent.retry_key.empty()) && !urgent.if_quiet_since &&
           urgent.waited == Duration{} && takes_unit(urgent, older, unit) && contests(urgent, older);
}

// The urgent commands that came after some command.
using Claims = std::vector<const Submission*>;

// A client may have put the later one into the log from elsewhere, and the heir would send this one after it.
// An urgent one that may be a "close" must go all the same.
bool is_claimed(const Submission& older, const Claims& claims) {
    return std::ranges::any_of(claims, [&](const Submission* later) {
        return contests(*later, older) &&
               (!older.urgent || (older.ends_protection && is_uuid(later->retry_key)));
    });
}

struct Candidate {
    Passage passage;
    std::vector<NodeId> targets;  // no_node stands for all
    std::vector<NodeId> reach;    // those to which this console could still send it, after another's command
    const Submission* submission = nullptr;
    bool needs_new_stamp = false;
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
    const std::array<std::pair<bool, const char*>, 5> obstacles{{
        {!report.submitted || submission.has_unknown_wait || submission.doubtful_wait > Duration{},
         "its age is unknown, as after a restart"},
        {is_expired, "its expiry has passed"},
        {is_claimed(submission, claims) || report.held || report.progress.cancelled_by,
         "an urgent command came after it"},
        {!is_uuid(submission.retry_key), "its retry key is no UUID, so it could count twice"},
        {is_handoff(submission), "a hand-off speaks for the console that sends it"},
    }};
    const auto* const obstacle = std::ranges::find_if(obstacles, [](const auto& each) { return each.first; });
    Candidate candidate{{report.progress.ticket, obstacle == obstacles.end() ? "" : obstacle->second, waited},
                        submission.targets.empty() ? std::vector{no_node} : submission.targets};

    candidate.needs_new_stamp = context.is_dropped || report.progress.state != CommandState::pending;
    std::ranges::copy_if(candidate.targets, std::back_inserter(candidate.reach), [&](NodeId unit) {
        const bool is_taken = !submission.urgent && std::ranges::any_of(claims, [&](const Submission* later) {
            return surely_takes(*later, submission, unit);
        });
        return !candidate.needs_new_stamp || (!is_expired && !is_taken);
    });
    candidate.submission = &submission;
    return candidate;
}

// The older commands that may yet come from this console, by unit.
class Stayers {
public:
    void add(const Candidate& stayer) {
        for (const NodeId unit : stayer.reach) {
            by_unit_.emplace(unit, &stayer);
        }
    }

    [[nodiscard]] bool would_be_passed_by(const Candidate& later) const {
        const auto is_in_the_way = [&](const auto& stayer) {
            return !is_taken(later.submission, stayer) &&
                   takes_unit(*later.submission, *stayer.second->submission, stayer.first) &&
                   !are_for_other_kinds(*later.submission, *stayer.second->submission);
        };
        return std::ranges::any_of(later.targets, [&](NodeId unit) {
            const auto [first, end] = by_unit_.equal_range(unit);
            return unit == no_node ? !by_unit_.empty()
                                   : by_unit_.contains(no_node) || std::any_of(first, end, is_in_the_way);
        });
    }

    void note_passing_of(const Candidate& later) {
        if (later.submission->urgent) {
            std::erase_if(by_unit_, std::bind_front(is_taken, later.submission));
        }
    }

private:
    static bool is_taken(const Submission* later, const std::pair<const NodeId, const Candidate*>& stayer) {
        const auto [unit, older] = stayer;
        return older->needs_new_stamp && surely_takes(*later, *older->submission, unit) &&
               is_claimed(*older->submission, {later});
    }

    std::multimap<NodeId, const Candidate*> by_unit_;
};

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
            claims.push_back(&report.submission);
        }
    }
    std::vector<Passage> passages;
    Stayers stayers;
    for (Candidate& candidate : candidates | std::views::reverse) {
        if (candidate.passage.stays_because.empty() && stayers.would_be_passed_by(candidate)) {
            candidate.passage.stays_because = "it would pass an older command that stays";
        }
        if (candidate.passage.stays_because.empty()) {
            candidate.passage.marks = context.offer(candidate.passage.ticket);
        }
        if (candidate.passage.marks.size() > passed_marks_max) {
            candidate.passage.stays_because = "it has overtaken more commands than another console can name";
        }
        candidate.passage.stays_because.empty() ? stayers.note_passing_of(candidate) : stayers.add(candidate);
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
    const Duration claimed =
        submission.passed_marks ? submission.claimed_wait : submission.waited - submission.lay_unread;
    add(claimed > Duration{}, "claimed_wait_s",
        fmt::format("{:f}", std::chrono::duration<double>{claimed}.count()));
    submission.passed_marks = std::move(marks);
    query += "&passed=" + key_to_hex(encode_passed(submission));
    add(!submission.subject.empty(), "subject",
        submission.former_subject.empty() ? submission.subject : submission.former_subject);
    add(submission.if_quiet_since.has_value(), "if_quiet_since", condition);
    add(submission.expiry_travels, "expiry_s",
        submission.expiry ? fmt::format("{:f}", std::chrono::duration<double>{*submission.expiry}.count())
                          : "never");
    return query;
}

}  // namespace emberline
