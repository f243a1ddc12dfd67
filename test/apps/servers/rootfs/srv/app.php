<?php
const ORDERS = "/data/orders";
$name = $_GET["name"] ?? "";
while (ob_get_level()) {
    ob_end_flush();
}
ob_implicit_flush();
switch (parse_url($_SERVER["REQUEST_URI"], PHP_URL_PATH)) {
    case "/item":
        http_response_code(204);
        echo "deleted $name";
        break;
    case "/events":
        header("Content-Type: text/event-stream");
        for ($i = 0; $i < $_GET["count"]; $i++) {
            echo "$name $i\n";
            usleep(50000);
        }
        echo "end\n";
        break;
    case "/order":
        echo "working\n";
        usleep(1000 * ($_GET["wait"] ?? 0));
        file_put_contents(ORDERS, "$name\n", FILE_APPEND | LOCK_EX);
        echo "saved ", file_get_contents("php://input");
        break;
    case "/orders":
        echo @file_get_contents(ORDERS);
        break;
    default:
        echo "$name of ", $_SERVER["HTTP_AUTHORIZATION"] ?? "";
}
