TODO
