// The cluster's page, and the small API behind it. docs/maintainers/cluster.md lists the requests.
#pragma once

#include "cluster/page/status_poller.h"
#include "daemon/http/server.h"

namespace emberline::cluster {

class PageServer {
public:
    // Both must outlive it.
    PageServer(const Scenario& scenario, Runner& runner, const HostPort& listen);

    [[nodiscard]] NodeAddress address() const { return {server_.url(), token_}; }

private:
    void handle(const HttpRequest& request, const ExchangePointer& exchange);
    [[nodiscard]] HttpResponse strike(const HttpRequest& request);
    void send(const HttpRequest& request, const ExchangePointer& exchange);
    [[nodiscard]] Station station_of(NodeId node) const;
    [[nodiscard]] std::vector<Station> stations_of(const std::string& ids) const;
    [[nodiscard]] std::string state() const;

    const Scenario& scenario_;
    Runner& runner_;
    StatusPoller statuses_;
    HttpServer server_;
    std::string host_name_;
    std::string token_;
};

}  // namespace emberline::cluster
