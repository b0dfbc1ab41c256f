#pragma once

#include <algorithm>

#include "core/replica/watermarks.h"

namespace emberline::ordering {

// Statements of the form "there are exactly `count` messages up to `clock`" that this node cannot match yet.
// Counts outrun data, so if only the newest were kept, a busy node might never match one.
class Claims {
public:
    // False if it says nothing new.
    bool add(Watermark claim, std::size_t claims_max) {
        auto at = claims_.end();
        while (at != claims_.begin() && std::prev(at)->count > claim.count) {
            --at;
        }
        if (at != claims_.begin() && std::prev(at)->count == claim.count) {
            Watermark& same = *std::prev(at);
            const bool later = claim.clock > same.clock;
            same.clock = std::max(same.clock, claim.clock);
            return later;
        }
        if (claims_.size() < claims_max) {
            claims_.insert(at, claim);
            return true;
        }
        // The oldest will be matched first, and the newest proves most: the middle gives way.
        if (at == claims_.end()) {
            claims_.back() = claim;
            return true;
        }
        return false;
    }

    // Forgets the claims that `count_through` matches, and returns how far they raise `proven`.
    template <class Count>
    [[nodiscard]] Stamp match(Stamp proven, Count count_through) {
        auto open = claims_.begin();
        while (open != claims_.end() &&
               (open->clock <= proven || count_through(open->clock) == open->count)) {
            proven = std::max(proven, open->clock);
            ++open;
        }
        claims_.erase(claims_.begin(), open);
        return proven;
    }

    [[nodiscard]] std::uint64_t count_max() const { return claims_.empty() ? 0 : claims_.back().count; }
    [[nodiscard]] bool is_empty() const { return claims_.empty(); }
    void clear() { claims_.clear(); }

private:
    std::vector<Watermark> claims_;  // by count
};

}  // namespace emberline::ordering
