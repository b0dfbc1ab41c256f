#pragma once

#include "daemon/host/node_host.h"
#include "daemon/http/exchange.h"

namespace emberline {

// /v1/links. A POST also calls a census of links.
void answer_links(NodeHost& host, const HttpRequest& request, const ExchangePointer& exchange);
// A POST asks who is in reach, at any node, and a GET gives the answer once there is one.
void answer_roll_call(NodeHost& host, const HttpRequest& request, const ExchangePointer& exchange);

}  // namespace emberline
