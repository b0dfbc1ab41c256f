#pragma once

#include <deque>

#include "daemon/crew/sector_routes.h"

namespace emberline {

// /v1/warnings: the messages to this console that it has not reported on. To press Seen is to report "done".
class Warnings {
public:
    Warnings(NodeHost& host, SectorRoutes& sectors);

    void list(const HttpRequest& request, const ExchangePointer& exchange);

private:
    bool add(Entry entry);
    [[nodiscard]] std::string lines(const Sectors* sectors, Doubt doubt, Node& node, Instant now) const;

    NodeHost& host_;
    SectorRoutes& sectors_;
    std::deque<Entry> messages_;
    KindReader reader_;
};

}  // namespace emberline
