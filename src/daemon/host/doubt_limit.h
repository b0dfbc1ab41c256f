#pragma once

#include <optional>

#include "core/base/types.h"

namespace emberline {

// How long readers wait for an expiry to be judged while later entries wait behind it. All share one spell,
// so that a reader who asks again and again does not begin it anew.
class DoubtLimit {
public:
    // A node that hears a working mesh gets its time sooner.
    static constexpr Duration patience = std::chrono::seconds{12};

    // Notes that a reader is held up.
    [[nodiscard]] bool allows(Instant now) {
        if (!last_ || now > *last_ + patience) {
            began_ = now;
        }
        last_ = now;
        return now < began_ + patience;
    }

private:
    Instant began_;
    std::optional<Instant> last_;
};

}  // namespace emberline
