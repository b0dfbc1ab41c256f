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
        spell_ = Spell{spell_ ? spell_->began : now, now};
        return now < spell_->began + patience;
    }
    // No reader has been held up lately. The spell is over only if the node has its time too.
    [[nodiscard]] bool may_end(Instant now) const { return spell_ && now > spell_->last + patience; }
    void end() { spell_.reset(); }

private:
    struct Spell {
        Instant began;
        Instant last;
    };
    std::optional<Spell> spell_;
};

}  // namespace emberline
