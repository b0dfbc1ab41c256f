#pragma once

#include "core/transport/mac/neighbours.h"
#include "core/transport/transport.h"
#include "core/wire/hello.h"

namespace emberline {

// Keeps a settled node's hello on disk. After a power cut the field then wakes with its roles and slots in
// place, and need not negotiate them while a backlog of commands fills the air.
class SavedSchedule {
public:
    explicit SavedSchedule(const TransportContext& context);

    [[nodiscard]] const std::optional<Hello>& last() const { return last_; }
    // Saves it if its schedule is new, but not often.
    void offer(Instant now, const Hello& hello, const Neighbours& neighbours);
    [[nodiscard]] const std::vector<Origin>& boots() const { return boots_; }

private:
    std::function<void(Bytes)> keep_;
    std::optional<Hello> last_;
    std::vector<Origin> boots_;
    Instant next_save_;
};

}  // namespace emberline
