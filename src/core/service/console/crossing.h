// Which of a console's commands may undo which, without comparing each with all.
#pragma once

#include <functional>
#include <map>

#include "core/service/console/command.h"

namespace emberline {

// A later command of its topic supersedes it.
[[nodiscard]] inline bool has_ordered_topic(const Submission& submission) {
    return !submission.topic.empty() && submission.topic != message_topic;
}

// One end of a command's span on its console's clock. The order of arrival breaks a tie.
struct GivenAt {
    std::optional<Instant> time;  // nothing: before all
    std::uint64_t sequence = 0;
    auto operator<=>(const GivenAt&) const = default;
};

// Of the commands that it is given, it keeps the foremost times at each topic and target. The roster may yet
// put any unit in a zone, so a command to a zone shares a target with all. The submissions must outlive it.
template <typename IsBeyond>
class Foremost {
public:
    void add(const Submission& submission, GivenAt given) {
        add_at({submission.topic, anywhere}, given);
        if (!submission.zone.empty()) {
            return add_at({submission.topic, in_a_zone}, given);
        }
        for (const NodeId target : submission.targets) {
            add_at({submission.topic, static_cast<int>(target)}, given);
        }
    }

    // Whether another command with that topic, and one of those targets, has a time beyond this.
    [[nodiscard]] bool has_beyond(const Submission& submission, GivenAt bound) const {
        const auto has_at = [&](auto where) {
            const auto found = foremost_.find({submission.topic, static_cast<int>(where)});
            return found != foremost_.end() && std::ranges::any_of(found->second, [&](GivenAt other) {
                       return other.sequence != bound.sequence && IsBeyond{}(other, bound);
                   });
        };
        return submission.zone.empty() ? has_at(in_a_zone) || std::ranges::any_of(submission.targets, has_at)
                                       : has_at(anywhere);
    }

private:
    using Place = std::pair<std::string_view, int>;
    static constexpr int anywhere = -1;
    static constexpr int in_a_zone = -2;

    // Two, since one may be the asker's own.
    void add_at(Place place, GivenAt given) {
        std::vector<GivenAt>& two = foremost_[place];
        two.insert(std::ranges::upper_bound(two, given, IsBeyond{}), given);
        two.resize(std::min<std::size_t>(two.size(), 2));
    }

    std::map<Place, std::vector<GivenAt>> foremost_;
};

// Asked with a command's end: may one of these be older?
using EarliestStarts = Foremost<std::less<>>;
// Asked with a command's start: may one of these be later?
using LatestEnds = Foremost<std::greater<>>;

}  // namespace emberline
