#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/random.h"
#include "core/base/types.h"

namespace emberline {

// With no console on, a pulse is only the voters' word that they hold through the present, and no message
// carries that. Idle hellos take up to 36 s a hop, so a pulse that was asked for gets hellos of its own.
class VoteNews {
public:
    struct Count {
        Stamp asked = 0;
        std::ptrdiff_t votes = 0;  // all of them, once the commit point has passed `asked`
        bool operator==(const Count&) const = default;
    };

    explicit VoteNews(Seed seed) : random_(seed) {}

    [[nodiscard]] bool is_news(Count count) const { return count != count_; }

    void follow(Instant now, Count count) {
        if (std::exchange(count_, count) != count && count.votes > 0) {
            hellos_left_ = hellos;
            due_ = due_ ? *due_ : now + random_.between({}, delay_max);
        }
    }

    void on_hello(Instant now) {
        hellos_left_ = std::max(hellos_left_ - 1, 0);
        due_ =
            hellos_left_ > 0 ? std::optional{now + delay_max + random_.between({}, delay_max)} : std::nullopt;
    }

    [[nodiscard]] std::optional<Instant> hello_due() const { return due_; }

private:
    static constexpr int hellos = 2;                                // one may be lost
    static constexpr Duration delay_max = std::chrono::seconds{1};  // so that neighbours do not collide

    Random random_;
    Count count_;
    int hellos_left_ = 0;
    std::optional<Instant> due_;
};

}  // namespace emberline
