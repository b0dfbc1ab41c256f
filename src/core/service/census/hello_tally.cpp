#include "core/service/census/hello_tally.h"

#include <algorithm>
#include <cmath>

namespace emberline {
namespace {

// A half-life of about five minutes, in which an idle relay says eight hellos.
constexpr Duration fade_gap = std::chrono::seconds{15};
constexpr float fade_factor = 0.966F;
constexpr float count_min = 0.5F;
constexpr std::size_t senders_max = 128;  // a crowd's others go uncounted

std::uint8_t rounded(float count) {
    return static_cast<std::uint8_t>(std::min<long>(std::lround(count), tallied_hellos_max));
}

}  // namespace

void HelloTally::count_heard(NodeId sender, BootId boot) {
    if (heard_.size() < senders_max || heard_.contains(sender)) {
        ++heard_[sender];
        boots_[sender] = boot;
    }
}

void HelloTally::fade(Instant now) {
    for (faded_at_ = faded_at_.value_or(now); *faded_at_ + fade_gap <= now; *faded_at_ += fade_gap) {
        said_ *= fade_factor;
        for (auto& [sender, count] : heard_) {
            count *= fade_factor;
        }
        std::erase_if(heard_, [](const auto& one) { return one.second < count_min; });
        std::erase_if(boots_, [this](const auto& one) { return !heard_.contains(one.first); });
    }
}

HelloCounts HelloTally::counts() const {
    std::vector<std::pair<NodeId, float>> most{heard_.begin(), heard_.end()};
    std::ranges::stable_sort(most, std::greater{}, &std::pair<NodeId, float>::second);
    most.resize(std::min(most.size(), tallied_neighbours_max));
    HelloCounts counts{.said = std::max<std::uint8_t>(rounded(said_), 1)};
    for (const auto& [sender, count] : most) {
        counts.heard[sender] = rounded(count);
    }
    return counts;
}

}  // namespace emberline
