#pragma once

#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"
#include "daemon/logbook/notebook.h"

namespace emberline {

// What a console hands in at the end of a shift: /v1/notes and /v1/held/commands.
class ShiftRoutes {
public:
    ShiftRoutes(NodeHost& host, const Notebook& notebook) : host_(host), notebook_(notebook) {}

    void list_notes(const HttpRequest& request, const ExchangePointer& exchange);
    void offer_commands(const HttpRequest& request, const ExchangePointer& exchange);

private:
    struct Reader {
        ExchangePointer exchange;
    };
    using LineMaker = std::function<std::string(std::uint64_t place)>;

    static void stream(const ExchangePointer& exchange, std::uint64_t place, std::uint64_t end,
                       const LineMaker& line_at);

    NodeHost& host_;
    const Notebook& notebook_;
    HeldRequests<Reader> readers_{shift_readers_max};
};

}  // namespace emberline
