#pragma once

#include <deque>

#include "daemon/crew/kind_reader.h"

namespace emberline {

// /v1/warnings: the messages to this console that it has not reported on. To press Seen is to report "done".
class Warnings {
public:
    explicit Warnings(NodeHost& host);

    void list(const HttpRequest& request, const ExchangePointer& exchange);

private:
    void add(Entry entry);

    NodeHost& host_;
    std::deque<Entry> messages_;
    KindReader reader_;
};

}  // namespace emberline
