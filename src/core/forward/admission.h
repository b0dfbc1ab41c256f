#pragma once

#include "core/base/types.h"

namespace emberline {

// The backlog that a node passes on: its own, or a neighbour's less a little, so that old values fade.
[[nodiscard]] int backlog_around(int own, int neighbours_worst);

// A console stamps at a pace that falls as the worst backlog in the mesh grows. Every console gets the
// same pace, so under overload each has a fair share, and the rest waits in their queues.
class Admission {
public:
    explicit Admission(Instant now) : paid_until_(now) {}

    [[nodiscard]] bool admit(Instant now, int backlog);

private:
    Instant paid_until_;
};

}  // namespace emberline
