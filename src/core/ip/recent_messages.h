#pragma once

#include <map>

#include "core/replica/order_feed.h"

namespace emberline::ip {

// In a given view, this names one message.
using MessageName = std::pair<Stamp, SourceIndex>;

inline MessageName name_of(const Message& message) {
    return {message.stamp, message.source_index};
}

// The messages of the present view that a peer may still lack. It keeps and voids them as the radio's coding
// buffer does. A peer that needs an older one takes a checkpoint.
class RecentMessages {
public:
    explicit RecentMessages(const OrderFeed& order) : order_(order), view_(order.membership().number) {}

    // True if the view has changed since the last call. Call it before any other.
    bool follow_view();
    // False if it is here already. When it is full, the message furthest from the commit point goes.
    bool add(const Message& message);
    // Drops those that the commit point has long passed.
    void retire(Instant now);

    [[nodiscard]] Stamp newest() const { return kept_.empty() ? 0 : kept_.rbegin()->first.first; }
    [[nodiscard]] const Message* find(MessageName name) const;
    [[nodiscard]] std::vector<MessageName> names_after(Stamp stamp) const;

private:
    struct Kept {
        Message message;
        std::optional<Instant> passed;
    };

    const OrderFeed& order_;
    ViewNumber view_;
    std::map<MessageName, Kept> kept_;
};

}  // namespace emberline::ip
