#pragma once

#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"

namespace emberline {

// /v1/events.
class EventRoutes {
public:
    explicit EventRoutes(NodeHost& host) : host_(host) {}

    void raise(const HttpRequest& request, const ExchangePointer& exchange);
    void read(const HttpRequest& request, const ExchangePointer& exchange);

private:
    struct Sender {
        ExchangePointer exchange;
        std::optional<WallClock::time_point> waits_until;  // for a console
    };
    using SenderPointer = std::shared_ptr<Sender>;
    struct Refused {
        RaisedEvent event;
        WallTime at;
    };

    [[nodiscard]] std::optional<RaisedEvent> take_refused(const std::string& text);
    // Once this unit or a console has saved it.
    void answer_once_safe(const SenderPointer& sender, const std::string& text, RaisedEvent event,
                          WallTime until);
    void answer(const SenderPointer& sender, EventId id);

    NodeHost& host_;
    HeldRequests<Sender> waiters_{event_waiters_max};
    std::multimap<std::string, Refused> refused_;  // by text
};

}  // namespace emberline
