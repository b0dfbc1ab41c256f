#include "core/replica/log/gaps.h"

#include <algorithm>

namespace emberline {

void Gaps::add(IndexRange range) {
    const auto first = std::ranges::lower_bound(ranges_, range.first - 1, {}, &IndexRange::last);
    const auto end = std::ranges::upper_bound(ranges_, range.last + 1, {}, &IndexRange::first);
    if (first != end) {
        range = {std::min(range.first, first->first), std::max(range.last, std::prev(end)->last)};
    }
    ranges_.insert(ranges_.erase(first, end), range);
    if (ranges_.size() > gaps_max) {
        ranges_[gaps_max - 1].last = ranges_.back().last;
        ranges_.pop_back();
    }
}

void Gaps::remove_through(LogIndex index) {
    std::erase_if(ranges_, [&](const IndexRange& range) { return range.last <= index; });
    if (!ranges_.empty()) {
        ranges_.front().first = std::max(ranges_.front().first, index + 1);
    }
}

void Gaps::remove_after(LogIndex index) {
    std::erase_if(ranges_, [&](const IndexRange& range) { return range.first > index; });
    if (!ranges_.empty()) {
        ranges_.back().last = std::min(ranges_.back().last, index);
    }
}

std::optional<IndexRange> Gaps::around(LogIndex index) const {
    const auto range = std::ranges::lower_bound(ranges_, index, {}, &IndexRange::last);
    return range != ranges_.end() && range->first <= index ? std::optional{*range} : std::nullopt;
}

std::uint64_t Gaps::entries() const {
    std::uint64_t count = 0;
    for (const IndexRange& range : ranges_) {
        count += range.last - range.first + 1;
    }
    return count;
}

}  // namespace emberline
